// Builds the page's elements. Text is only ever added as text, never parsed as markup.

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export function fill(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

// Returns an element for one of the report's sentences, whose commands stand between backticks.
export function sentence(tag, className, text) {
  return element(tag, className, ...text.split(/`([^`]*)`/).map((part, i) => element(i % 2 ? "code" : "span", "", part)));
}

// Changes only the text that differs, so that a selection elsewhere stays.
export function update(parent, children) {
  if (parent.children.length !== children.length || children.length === 0) return parent.replaceChildren(...children);
  children.forEach((next, i) => {
    const shown = parent.children[i];
    shown.className = next.className;
    if (next.firstElementChild) update(shown, [...next.children]);
    else if (shown.textContent !== next.textContent) shown.replaceChildren(next.textContent);
  });
}

export function number(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 2 : 0 });
}
