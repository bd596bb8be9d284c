// A stand-in for the browser's elements.

export class Element {
  children = [];
  append(...children) { this.children.push(...children); }
  replaceChildren(...children) { this.children = children; }
  setAttribute() {}
  addEventListener(_, listener) { this.listener = listener; }
  toString() { return this.children.join(""); }
}
