import {$, el, fill, count, rounded, wait} from './view.js';

const windowSeconds = 60;
const doors = ['control', 'sql', 'file', 's3'];

let before = new Map(); // each node's last totals
let steps = []; // what all nodes did between two readings

// record notes a reading, and returns the cores that each node has used since the last.
export function record(activity) {
  const now = performance.now() / 1000, ops = new Map(), cores = new Map();
  for (const node of activity.nodes.filter(node => node.uptime_seconds > 0)) {
    const last = before.get(node.name);
    before.set(node.name, node);
    if (!last || last.uptime_seconds >= node.uptime_seconds) continue;
    const seconds = node.uptime_seconds - last.uptime_seconds;
    cores.set(node.name, (node.cpu_seconds - last.cpu_seconds) / seconds);
    for (const totals of node.requests ?? []) {
      const old = last.requests?.find(({door, op}) => door === totals.door && op === totals.op);
      const made = totals.count - (old?.count ?? 0);
      if (made <= 0) continue;
      add(ops, `${totals.door} ${totals.op}`, {
        count: made, rate: made / seconds, failed: totals.failed - (old?.failed ?? 0),
        within: totals.within.map((n, i) => n - (old?.within[i] ?? 0)),
      });
    }
  }
  if (cores.size) steps = [...steps.filter(step => step.at > now - windowSeconds), {at: now, ops}];
  draw(activity.bounds);
  return cores;
}

function add(ops, key, more) {
  const sum = ops.get(key) ?? {count: 0, rate: 0, failed: 0, within: []};
  ops.set(key, {
    count: sum.count + more.count, rate: sum.rate + more.rate, failed: sum.failed + more.failed,
    within: more.within.map((n, i) => n + (sum.within[i] ?? 0)),
  });
}

// quantile interpolates within a bucket, as Prometheus does.
function quantile(q, {count, within}, bounds) {
  const rank = q * count, i = within.findIndex(n => n >= rank);
  if (i < 0) return `over ${wait(bounds.at(-1))}`;
  const low = bounds[i - 1] ?? 0, below = within[i - 1] ?? 0;
  return wait(low + (bounds[i] - low) * (rank - below) / (within[i] - below));
}

function sparkline(values) {
  const svg = tag => document.createElementNS('http://www.w3.org/2000/svg', tag);
  const box = svg('svg'), line = svg('polyline'), top = Math.max(...values);
  box.classList.add('spark');
  line.setAttribute('points', values.map((v, i) => `${1 + 118 * i / Math.max(1, values.length - 1)},${19 - 17 * v / top}`).join(' '));
  box.append(line);
  return box;
}

function draw(bounds) {
  const sums = new Map();
  for (const step of steps) for (const [key, op] of step.ops) add(sums, key, op);
  const order = key => doors.indexOf(key.split(' ')[0]) + key;
  const rows = [...sums].sort(([a], [b]) => order(a).localeCompare(order(b))).map(([key, sum]) => {
    const [door, op] = key.split(' ');
    return [
      el('span.quiet', door), op, sparkline(steps.map(step => step.ops.get(key)?.rate ?? 0)), rounded(sum.rate / steps.length),
      quantile(0.5, sum, bounds), quantile(0.99, sum, bounds), el(sum.failed ? 'span.bad' : 'span.quiet', count(sum.failed)),
    ];
  });
  fill($('rates'), ['Door', 'Request', '', '#Per second', '#p50', '#p99', '#Failed'], rows, steps.length ? 'No requests.' : 'Measuring…');
}
