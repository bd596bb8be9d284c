// Asks for a traced check, and shows the trace as a tree with the granting path open.

import { element, fill, request } from "./dom.js";

const verdicts = {
  PERMISSIONSHIP_HAS_PERMISSION: { word: "yes", sentence: "Allowed", style: "good" },
  PERMISSIONSHIP_NO_PERMISSION: { word: "no", sentence: "Denied", style: "bad" },
  PERMISSIONSHIP_CONDITIONAL_PERMISSION: { word: "maybe", sentence: "Conditional", style: "unsure" },
};

function parseObject(text) {
  const [, objectType, objectId] = text.match(/^([^:]+):(.+)$/) ?? [];
  if (!objectType) throw new Error(`"${text}" is not of the form type:id`);
  return { objectType, objectId };
}

function parseCheck(form) {
  const field = (name) => form.elements[name].value.trim();
  const [, subject, optionalRelation] = field("subject").match(/^([^#]*)#?(.*)$/);
  return {
    resource: parseObject(field("resource")),
    permission: field("permission"),
    subject: { object: parseObject(subject), optionalRelation },
    context: field("context") ? JSON.parse(field("context")) : undefined,
    withTracing: true,
  };
}

// A step is open if it leads to the answer: the root, and whatever is not a plain no.
function step(trace, depth) {
  const verdict = verdicts[trace.result] ?? { word: "skipped", style: "" };
  const { objectType, objectId } = trace.resource;
  const label = [
    element("span", "depth", depth), element("span", `verdict ${verdict.style}`, verdict.word),
    element("code", "", `${objectType}:${objectId}#${trace.permission}`),
  ];
  if (trace.caveatEvaluationInfo) label.push(element("span", "note", `if ${trace.caveatEvaluationInfo.expression}`));
  const below = trace.subProblems?.traces ?? [];
  if (below.length === 0) return element("div", "leaf", ...label);
  const details = element("details", "", element("summary", "", ...label), ...below.map((t) => step(t, depth + 1)));
  details.open = depth === 1 || verdict.word !== "no";
  return details;
}

// The form may have been edited since, so an answer says what it answers.
function question({ resource, permission, subject: { object, optionalRelation }, context }) {
  const subject = `${object.objectType}:${object.objectId}${optionalRelation && `#${optionalRelation}`}`;
  return `${resource.objectType}:${resource.objectId}#${permission}@${subject}${context ? ` with ${JSON.stringify(context)}` : ""}`;
}

async function explain(form) {
  const check = parseCheck(form);
  const response = await request("/explain", { method: "POST", body: JSON.stringify(check) });
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.message);
  const { sentence, style } = verdicts[reply.permissionship];
  const missing = reply.partialCaveatInfo?.missingRequiredContext;
  return [
    element("p", "", element("strong", style, sentence), ": ", element("code", "", question(check)),
      missing ? `. The context lacks ${missing.join(", ")}.` : "",
      element("span", "note", `Snapshot ${reply.checkedAt.token}`)),
    ...(reply.debugTrace?.check ? [step(reply.debugTrace.check, 1)] : []),
  ];
}

// Answers may come out of order. Only the last question's is shown.
let asked = 0;

document.getElementById("explain").addEventListener("submit", async (event) => {
  event.preventDefault();
  const turn = ++asked;
  fill("explanation", [element("p", "", "Asking…")]);
  const answer = await explain(event.target).catch((error) => [element("p", "bad", error.message)]);
  if (turn === asked) fill("explanation", answer);
});
