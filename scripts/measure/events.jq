# Judges each event of events.sh against its control. The input is a report from `pemba bench --json`, and each argument
# is SECOND=EVENT=TOOK: when the event began, counted from the end of the warm-up, and how many seconds its steps took.
def short: if isinfinite then "failed" elif . >= 100 then round else . * 10 | round / 10 end;

. as $report
| [$ARGS.positional[] | split("=") | {at: (.[0] | tonumber + $report.settings.warmup_seconds), name: .[1], took: .[2]}] as $marks
| [range($marks | length) as $i | $marks[$i]
  | .at as $from | $marks[$i + 1].at as $to
  | ($report.checks.series[$from:$to] | map(select(.answered + .failed > 0))) as $checks
  | . + {
      seconds: ($checks | length), failed: ($checks | map(.failed) | add // 0), worst: ($checks | map(.p99_ms // infinite) | max // infinite),
      slow: ($checks | map(select((.p99_ms // infinite) > 10)) | length),
      pause: ($report.write_resumption_ms[$from:$from + ($checks | length)] | map(. // infinite) | max // infinite),
      unsaved: ($report.writes.series[$from:$to] | map(.failed) | add // 0)
    }]
| (map(select(.name == "control"))[0].slow + 2) as $allowed
| "event\ttook, s\tfailed\tslow seconds\tworst p99\twrites' pause\tfailed writes",
  (.[] | [.name, .took, .failed, "\(.slow) of \(.seconds)", (.worst | short), (.pause | short), .unsaved,
    if .failed == 0 and .slow <= $allowed and .pause < 1000 then "held" else "MISSED" end] | map(tostring) | join("\t"))
