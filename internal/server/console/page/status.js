// Shows the cluster's report, again and again.

import { chart } from "./charts.js";
import { element, fill, number, request } from "./dom.js";

const pauseMillis = 1000;
const columns = 12;

function row(region, process, healthy, figures) {
  const cells = [region, process.name, process.condition, ...(process.reachable ? figures.map((f) => (f === null ? "" : number(f))) : [])];
  return element("tr", healthy ? "" : "bad", ...Array.from({ length: columns }, (_, i) => element("td", "", cells[i] ?? "")));
}

function rows({ name, voter, nodes }) {
  return [
    ...(voter ? [row(name, voter, voter.serving, [voter.revision, null, null, voter.lag_ms])] : []),
    ...nodes.map((n) => row(name, n, n.fresh, [
      n.revision, n.cell, n.slots, n.lag_ms, n.checks_per_second, n.p99_ms,
      n.writes_per_second, n.refusals_per_second, Math.round(n.store_bytes / 2 ** 20),
    ])),
  ];
}

function showProblems(problems) {
  fill("problems", problems.length ? problems.map((p) => element("li", "bad", p)) : [element("li", "good", "Nothing is wrong.")]);
}

async function refresh() {
  try {
    const response = await request("/status.json");
    if (!response.ok) throw new Error(await response.text());
    const report = await response.json();
    fill("summary", [`Revision ${number(report.revision)}, led by ${report.leader || "nobody"}, as seen from ${report.seen_from}.`]);
    showProblems(report.problems);
    fill("stops", (report.stops ?? []).map((sentence) => element("p", "", sentence)));
    fill("processes", report.regions.flatMap(rows));
    chart(report);
  } catch (error) {
    showProblems([`This node gave no report, so the figures below are old: ${error.message}`]);
  }
  setTimeout(refresh, pauseMillis);
}

refresh();
