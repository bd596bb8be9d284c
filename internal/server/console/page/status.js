// Shows the cluster's report, again and again.

import { breakLines, chart } from "./charts.js";
import { element, fill, number, sentence, update } from "./dom.js";
import { request } from "./request.js";

const pauseMillis = 1000;
// A cluster in which all is well gives a report in about a second.
const staleMillis = 4000;
// A report waits this long at most for silent processes. While reports wait, the next is not late until it has had as long.
const maxWaitMillis = 10_000;
const figureColumns = 9;

function row(region, process, healthy, figures) {
  const texts = Array.from({ length: figureColumns }, (_, i) => (process.reachable && figures[i] != null ? number(figures[i]) : ""));
  const cells = [region, process.name, process.condition, ...texts, process.version ?? ""];
  return element("tr", healthy ? "" : ["unknown", "no leader"].includes(process.condition) ? "unsure" : "bad", ...cells.map((text) => element("td", "", text)));
}

function rows({ name, voter, second_voter: second, nodes }, lagUnknown) {
  const lag = (process) => (lagUnknown ? null : process.lag_ms);
  return [
    ...[voter, second].filter(Boolean).map((v) => row(name, v, v.serving, [v.revision, null, null, lag(v)])),
    ...nodes.map((n) => row(name, n, n.fresh, [
      n.revision, n.cell, n.slots, lag(n), n.checks_per_second, n.p99_ms,
      n.writes_per_second, n.refusals_per_second, Math.round(n.store_bytes / 2 ** 20),
    ])),
  ];
}

// latest is the last report, if any, and failure says why there has been none since, if that is known.
let latest, latestAt = Date.now(), waitedMillis = 0, failure = "", listed;

// The age is by the wall clock, which goes on while a phone sleeps.
function showAge() {
  const millis = Date.now() - latestAt, seconds = Math.floor(millis / 1000), stale = failure !== "" || millis >= staleMillis + waitedMillis;
  const warning = failure ? `What is below is old. ${failure}` : "This node is slow to answer, so what is below is old.";
  const problems = [...(stale ? [warning] : []), ...(latest?.problems ?? [])], warnings = latest?.warnings ?? [];
  document.body.className = stale ? "stale" : "";
  if (failure || millis > staleMillis + maxWaitMillis) breakLines();
  if (latest) fill("age", [`Updated ${seconds} s ago.`]);
  // The list is read aloud whenever it changes.
  if (`${problems}${warnings}` !== listed && (stale || latest)) {
    listed = `${problems}${warnings}`;
    const items = [...problems.map((p) => sentence("li", "bad", p)), ...warnings.map((w) => sentence("li", "unsure", w))];
    update(document.getElementById("problems"), items.length ? items : [sentence("li", "good", "Nothing is wrong.")]);
  }
}

async function refresh() {
  const askedAt = Date.now();
  try {
    const { reply: report } = await request("/status.json");
    showAge(); // A page that has slept was stale unseen.
    [latest, latestAt, failure] = [report, Date.now(), ""];
    waitedMillis = Math.min(latestAt - askedAt, maxWaitMillis);
    fill("summary", [`Revision ${number(report.revision)}, led by ${report.leader || "no known voter"}, as seen from ${report.seen_from}.`]);
    const notes = [...(report.stops ?? []), report.layout, report.upgrade].filter(Boolean);
    update(document.getElementById("stops"), notes.map((note) => sentence("p", "", note)));
    update(document.getElementById("processes"), report.regions.flatMap((region) => rows(region, report.lag_unknown)));
    chart(report);
  } catch (error) {
    failure = error.message;
    if (error.status === 401) return showAge(); // Each further request would bring the browser's prompt back.
  }
  showAge();
  setTimeout(refresh, pauseMillis);
}

refresh();
setInterval(showAge, pauseMillis / 2);
