# One line for each report from `pemba bench --json`, for flood.sh.
def short: if . == null then "failed" else . * 10 | round / 10 end;
def thousands: "\(. / 1000 | round)k";
def failed(code): [.failures // {} | to_entries[] | select(.key | startswith("checks") and endswith(code)).value] | add // 0;

.settings.seconds as $seconds
| "\(.settings.offered_checks_per_second | thousands): \(.checks.per_second | thousands) answered, \(failed("DeadlineExceeded") / $seconds | thousands) expired,"
  + " p99 \(.checks.p99_ms | short)" + (if .generator_shed > 0 then ", SHED" else "" end)
  + (if ([.verification.violations[]?] | add // 0) > 0 then ", WRONG" else "" end)
