# The main figures of a report from `pemba bench --json`, for peak.sh.
def short: if . == null then "failed" elif . >= 100 then round else . * 10 | round / 10 end;
def quantiles: "\(.p50_ms | short)/\(.p99_ms | short)/\(.p999_ms | short)";
def worst: max_by(.p99_ms // infinite) | "\(.name) \(quantiles)";

.settings.seconds as $seconds | ([.checks.per_second, 1] | max) as $rate | .cpu.usage as $usage
| def cores(role; part): [$usage[] | select(.role == role) | part] | (add // 0) / $seconds;
  def cost: "\(short) = \(. * 1e6 / $rate | short) µs";
  def split(role): "\(cores(role; .cpu_seconds - .system_seconds) | short)u+\(cores(role; .system_seconds) | short)s";

"\(.settings.offered_checks_per_second)/s \(if .held then "held" else "MISSED" end): \($rate | round) answered/s, \(.checks.failed) failed;"
  + " p50/p99/p99.9 ms \(.checks | quantiles), worst second \(.checks.worst_second_p99_ms | short), \(.checks.slow_seconds) slow",
" worst: \(.regions | worst); \(.classes | worst); \(.region_classes | worst)",
" writes \(.writes.per_second | round)/s, \(.writes.failed) failed, \(.writes | quantiles);"
  + " \((1 - (.share_by_rounds["0"] // 1)) * 100 | short)% took rounds; "
  + (.verification | if . then "\([.checks[]] | add) verified, \([.violations[]?] | add // 0) wrong" else "NOT VERIFIED" end),
" cores: servers \(.cpu.server_cores | cost) a check (nodes \(split("node")), voters \(split("other"))), links \(.cpu.link_cores | short),"
  + " generator \(.cpu.generator_cores | cost), late \(.generator_lateness | quantiles)"
  + (if .generator_shed > 0 then ", SHED \(.generator_shed)" else "" end)
