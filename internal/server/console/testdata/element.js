// A stand-in for the browser's elements.

export class Element {
  children = [];
  attributes = {};
  append(...children) { this.children.push(...children); }
  replaceChildren(...children) { this.children = children; }
  setAttribute(name, value) { this.attributes[name] = value; }
  addEventListener(_, listener) { this.listener = listener; }
  get firstElementChild() { return this.children.find((child) => child instanceof Element); }
  get textContent() { return `${this}`; }
  toString() { return this.children.join(""); }
}
