# The main figures of a report from `pemba bench --json`, for peak.sh.
def short: if . == null then "failed" elif . >= 100 then round else . * 10 | round / 10 end;
def fine: . * 100 | round / 100;
def quantiles: "\(.p50_ms | short)/\(.p99_ms | short)/\(.p999_ms | short)";
def worst: [.checks, .classes[]?, .regions[]?, .region_classes[]?] | max_by(.p99_ms // infinite);
def of(role; part): [.cpu.usage[] | select(.role == role) | part // 0];
def sum: add // 0;
def each_minute(title; figure): if .minutes then " each minute, \(title): \([.minutes[] | figure] | join(" "))" else empty end;

.settings.seconds as $seconds | ([.checks.per_second, 1] | max) as $rate
| def cores(role): of(role; .cpu_seconds) | sum / $seconds;
  def cost: "\(fine) cores = \(. * 1e6 / $rate | fine) µs a check";
  def resident(role): "RSS \((of(role; .resident_bytes) | max // 0) / 1e6 | round) MB";
  def most(role; part): (of(role; part) | max // 0) / $seconds;
  def garbage(role): "garbage \(most(role; .allocated_bytes) / 1e6 | short) MB/s, \(most(role; .collections) * 60 | short) collections/min";

"\(.settings.offered_checks_per_second)/s \(if .held then "held" else "MISSED" end): \($rate | round) answered/s, \(.checks.failed) failed;"
  + " p50 \(.checks.p50_ms | short) p99 \(.checks.p99_ms | short) p99.9 \(.checks.p999_ms | short) ms; \(.checks.slow_seconds) of \($seconds) seconds slow",
" worst: \(worst | "\(.name) \(quantiles)")" + if .minutes then "; \([.minutes[] | worst] | max_by(.p99_ms // infinite) | "\(.name) \(quantiles)")" else "" end,
each_minute("p99"; .checks.p99_ms | short),
each_minute("worst p99"; worst.p99_ms | short),
each_minute("nodes+voters cores"; "\(.cpu.node_cores | fine)+\(.cpu.server_cores - .cpu.node_cores | fine)"),
each_minute("largest delta MB"; (of("node"; .delta_bytes) | max // 0) / 1e6 | round),
" \(if .settings.unkeyed then "UNKEYED" else "keyed" end) writes \(.writes.per_second | round)/s, \(.writes.failed) failed, \(.writes | quantiles);"
  + " \((1 - (.share_by_rounds["0"] // 1)) * 100 | short)% took rounds",
(.synced // empty | " directory sync \(.saved_updates_per_second) updates/s, \(.failed_writes) writes failed, \(.p50_ms)/\(.p99_ms)"),
" servers \(.cpu.server_cores | cost), writes included; links \(.cpu.link_cores | fine)",
" nodes \(cores("node") | cost); one at most: \(garbage("node")), \(resident("node"))",
" voters \(cores("other") | fine) cores, \(resident("other"))",
" generator \(.cpu.generator_cores | fine) cores, late \(.generator_lateness | quantiles); one at most: \(garbage("generator")), \(resident("generator"))"
  + (if .generator_shed > 0 then ", SHED \(.generator_shed)" else "" end),
" " + (.unverified as $why | .verification | if . then
  "\([.checks[]] | sum) verified, \([.violations[]?] | sum) wrong, \(.undecided) undecided" + (if .unread then ", LOG UNREAD" else "" end)
else "UNVERIFIED" + (if $why then ": \($why[:200])" else "" end) end)
