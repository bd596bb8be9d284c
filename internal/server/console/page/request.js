// Calls the node, and puts each failure in words that say what is at fault.

const timeoutSeconds = 15;

// Returns the reply's JSON and its headers.
export async function request(path, options) {
  // The origin leaves out any password in the page's address, which fetch would refuse.
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(timeoutSeconds * 1000), ...options }).catch(noAnswer);
  if (!response.ok) throw Object.assign(new Error(await refusal(response).catch(noAnswer)), { status: response.status });
  try {
    return { reply: await response.json(), headers: response.headers };
  } catch (error) {
    return noAnswer(error);
  }
}

function noAnswer(error) {
  const cause = error.name === "TimeoutError" ? `gave no answer in ${timeoutSeconds} s` : "cannot be reached: it is down, or the network to it is";
  throw new Error(`This node ${cause}. Open another node's page.`);
}

async function refusal(response) {
  if (response.status === 401) return "This node no longer accepts your key. Reload the page, and give another as the password.";
  const type = response.headers.get("Content-Type") ?? "";
  if (type.startsWith("application/json")) return (await response.json()).message;
  if (type.startsWith("text/plain")) return (await response.text()).trim();
  return `This node, or a proxy before it, answered with HTTP status ${response.status}.`;
}
