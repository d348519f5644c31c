import {$, el, button, fill, count, span, secondsSince} from './view.js';

const pageSize = 10, mostRows = 5000;
const open = {1: 5 * pageSize}; // children to list, by branch id; main is 1
let latest = 0;

// refresh asks the node for the rows on show alone, so the size of the tree does not matter here.
export async function refresh(call) {
  const search = $('search').value.trim(), asked = ++latest;
  const reply = await call('tree', search ? {search} : {open});
  if (asked !== latest) return;
  const show = (id, children) => () => {
    open[id] = children;
    refresh(call).catch(() => {}); // the next poll reports it
  };

  const rows = [], path = []; // the rows above the present one, with how many of their children have been listed
  const closeTo = level => {
    while (path.length > level) {
      const {row, listed} = path.pop();
      if (!search && listed && listed < row.children && reply.rows.length < mostRows) {
        const more = button(`more ${row.id}`, `${count(row.children - listed)} more…`, show(row.id, listed + 100));
        rows.push(indented(row.level + 1, el('span.toggle'), more));
      }
    }
  };
  for (const row of reply.rows) {
    closeTo(row.level);
    if (path.length) path.at(-1).listed++;
    path.push({row, listed: 0});
    rows.push([
      indented(row.level, search || !row.children ? el('span.toggle') : toggle(row, show), name(row)),
      row.descendants ? count(row.descendants) : '', span(secondsSince(row.created)), row.expires ? span(-secondsSince(row.expires)) : '',
    ]);
  }
  closeTo(0);
  fill($('tree'), ['Name', '#Descendants', '#Age', '#Expires in'], rows, 'No branch matches.');
  $('matches').textContent = reply.matches > 100 ? `The newest 100 of ${count(reply.matches)} matches.`
    : reply.rows.length === mostRows ? `The first ${count(mostRows)} rows. Close some, or search.` : '';
}

function toggle(row, show) {
  const isOpen = open[row.id] > 0, node = button(`toggle ${row.id}`, isOpen ? '▾' : '▸', show(row.id, isOpen ? 0 : pageSize));
  node.classList.add('toggle');
  node.setAttribute('aria-expanded', isOpen);
  node.setAttribute('aria-label', `Children of ${row.name}`);
  return node;
}

function name(row) {
  const labels = Object.entries(row.labels ?? {}).map(([key, value]) => `${key}=${value}`);
  return el('span', el(row.match ? 'span.match' : 'span', row.name), [...row.snapshot ? ['snapshot'] : [], ...labels].map(text => el('span.label', text)));
}

function indented(level, ...children) {
  const node = el('span.twig', children);
  node.style.marginLeft = `${14 * level}px`;
  return node;
}
