// Draws one line for each region, over the last two minutes.

import { element, fill, number, shape } from "./dom.js";

const spanMillis = 120_000;
const width = 320, height = 130, left = 46, top = 8, bottom = 110;

const sum = (values) => values.reduce((a, b) => a + b, 0);
const worst = (values) => Math.max(0, ...values);
const charts = [
  { title: "Checks a second", field: "checks_per_second", combine: sum },
  { title: "p99 of the slowest node, ms", field: "p99_ms", combine: worst },
  { title: "Refusals a second", field: "refusals_per_second", combine: sum },
  { title: "Lag of the last node, ms", field: "lag_ms", combine: worst },
];

let samples = [];

// Returns what the known values come to, or null if none is known. A chart has a gap there.
function ofKnown(combine, values) {
  const known = values.filter((value) => value != null);
  return known.length ? combine(known) : null;
}

// Ends every line, for a time about which nothing is known.
export function breakLines() {
  if (samples.at(-1)?.regions.size) samples.push({ at: performance.now(), regions: new Map() });
}

export function chart(report) {
  const now = performance.now();
  const figure = (node, field) => {
    const unknownLag = field === "lag_ms" && report.lag_unknown;
    return node.reachable && !unknownLag ? node[field] : null;
  };
  const regions = new Map(report.regions.map((region) => [
    region.name, charts.map((c) => ofKnown(c.combine, region.nodes.map((node) => figure(node, c.field)))),
  ]));
  samples = [...samples.filter((s) => now - s.at < spanMillis), { at: now, regions }];
  const partial = report.regions.filter((region) => region.nodes.some((node) => !node.reachable)).map((region) => region.name);
  const names = [...regions.keys()];
  fill("charts", charts.map((c, i) => draw(c, i, names, now, partial)));
  fill("legend", names.map((name, i) => element("span", `series${i % 6}`, name)));
}

function draw({ title, combine }, index, names, now, partial) {
  const values = (sample) => [...sample.regions.values()].map((row) => row[index]);
  const ceiling = roundUp(worst(samples.flatMap(values)));
  const x = (at) => width - ((now - at) / spanMillis) * (width - left);
  const y = (value) => bottom - (value / ceiling) * (bottom - top);
  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    shape("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    shape("text", { x: left - 5, y: y(value) + 3, "text-anchor": "end" }, number(value)),
  ]);
  const lines = names.flatMap((name, i) => runs((s) => s.regions.get(name)?.[index] != null).map((run) => shape("polyline", {
    class: `series${i % 6}`,
    points: run.map((s) => `${x(s.at)},${y(s.regions.get(name)[index])}`).join(" "),
  })));
  const latest = ofKnown(combine, values(samples.at(-1)));
  return element("figure", "",
    element("figcaption", "", title, element("strong", "", latest == null ? "unknown" : number(latest) + (partial.length ? `, but unknown in ${partial.join(", ")}` : ""))),
    shape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title }, ...grid, ...lines,
      shape("text", { x: left, y: height - 4 }, "2 min ago"),
      shape("text", { x: width, y: height - 4, "text-anchor": "end" }, "now")));
}

// Returns the unbroken runs of samples that pass a test.
function runs(passes) {
  const all = [[]];
  for (const sample of samples) {
    if (passes(sample)) all.at(-1).push(sample);
    else all.push([]);
  }
  return all.filter((run) => run.length);
}

// Returns the least of 1, 2, 5, 10, 20… that is not below the value.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return power * [1, 2, 5, 10].find((step) => step * power >= value);
}
