// Builds elements, and keeps those on the screen up to date. A string only ever becomes text.

const SVG = "http://www.w3.org/2000/svg";

/** `h("td.number", {title}, text)`. The attributes may be left out, and so may any child that is null or false. */
export function h(selector, ...rest) {
  return build((tag) => document.createElement(tag), selector, rest);
}

export function svg(selector, ...rest) {
  return build((tag) => document.createElementNS(SVG, tag), selector, rest);
}

function build(create, selector, rest) {
  const [tag, ...classes] = selector.split(".");
  const element = create(tag);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  if (classes.length) element.classList.add(...classes);
  element.append(...nodes(rest));
  return element;
}

function nodes(children) {
  return children
    .flat(Infinity)
    .filter((child) => child != null && child !== false)
    .map((child) => (child instanceof Node ? child : document.createTextNode(child)));
}

/** Null and false take the attribute away. */
export function setAttribute(element, name, value) {
  if (value == null || value === false) element.removeAttribute(name);
  else if (element.getAttribute(name) === String(value)) return;
  else if (name === "style")
    element.style.cssText = value; // The security policy forbids the attribute.
  else element.setAttribute(name, value);
}

/**
 * Makes `parent`'s children look like these, and changes only what differs, so that a poll disturbs no
 * focus, selection or scrolling. Listeners are not copied: what is patched acts through links.
 */
export function patch(parent, ...children) {
  const wanted = nodes(children);
  const present = [...parent.childNodes];
  wanted.forEach((node, index) => {
    const old = present[index];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (!old.isEqualNode(node)) copyInto(old, node);
  });
  for (const surplus of present.slice(wanted.length)) surplus.remove();
}

function copyInto(old, node) {
  if (old instanceof Text) {
    old.data = node.data;
    return;
  }
  const names = new Set([...old.getAttributeNames(), ...node.getAttributeNames()]);
  names.delete("open"); // Whether a <details> is open is the reader's choice.
  for (const name of names) setAttribute(old, name, node.getAttribute(name));
  patch(old, ...node.childNodes);
}
