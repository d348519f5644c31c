// Everything from the cluster reaches the page as a text node, never as markup.

export const $ = id => document.getElementById(id);

export function el(spec, ...children) {
  const [tag, ...classes] = spec.split('.');
  const node = document.createElement(tag);
  node.className = classes.join(' ');
  node.append(...children.flat().filter(child => child !== undefined && child !== false));
  return node;
}

// A button keeps the keyboard's focus across redraws by its key.
export function button(key, text, onclick) {
  const node = Object.assign(el('button.link', text), {onclick});
  node.dataset.key = key;
  return node;
}

// A button that is redrawn between the pointer's press and its release gets no click. So its table waits for the next poll.
let pressed = null;
addEventListener('pointerdown', event => {
  pressed = event.button === 0 ? event.target.closest('button') : null;
  pressed?.setPointerCapture(event.pointerId); // since a table above it may grow, and push it away
});
for (const end of ['pointerup', 'pointercancel', 'contextmenu']) addEventListener(end, () => { pressed = null; });

// fill draws rows of cells under headings; a heading that starts with # is over numbers.
// A row that is one node spans the table. An unchanged table is left alone, with its selection.
export function fill(table, headings, rows, whenEmpty) {
  const kind = i => headings[i].startsWith('#') ? '.number' : '';
  const line = row => Array.isArray(row)
    ? el('tr', row.map((cell, i) => el('td' + kind(i), cell)))
    : el('tr', Object.assign(el('td.wrap', row), {colSpan: headings.length}));
  const next = el('table',
    el('thead', el('tr', headings.map((text, i) => el('th' + kind(i), text.replace('#', ''))))),
    el('tbody', (rows.length ? rows : [el('span.quiet', whenEmpty)]).map(line)));
  if (next.innerHTML === table.innerHTML || table.contains(pressed)) return;
  const focused = document.activeElement?.dataset.key;
  table.replaceChildren(...next.children);
  [...table.querySelectorAll('button')].find(node => node.dataset.key === focused)?.focus({preventScroll: true});
}

export const badge = (tone, text) => el(`span.badge.${tone}`, text);
export const count = n => n.toLocaleString('en');
export const rounded = n => n >= 100 ? count(Math.round(n)) : String(Number(n.toPrecision(n >= 1 ? 3 : 2)));

function scaled(n, units) {
  const [size, unit] = units.findLast(([size]) => n >= size) ?? units[0];
  return `${rounded(n / size)} ${unit}`;
}

export const bytes = n => scaled(n, [[1, 'B'], [1e3, 'kB'], [1e6, 'MB'], [1e9, 'GB'], [1e12, 'TB']]);
export const wait = seconds => scaled(seconds, [[1e-6, 'µs'], [1e-3, 'ms'], [1, 's']]);

export function span(seconds) {
  const [size, unit] = [[172800, 'd'], [7200, 'h'], [120, 'min']].find(([least]) => seconds >= least) ?? [2, 's'];
  return `${Math.max(0, Math.floor(seconds / (size / 2)))} ${unit}`;
}

export const secondsSince = time => (Date.now() - Date.parse(time)) / 1000;
