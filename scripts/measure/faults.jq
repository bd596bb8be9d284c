# What followed each event of a run, until the next. The input is a report from `pemba bench --json`, and each
# argument is SECOND=EVENT, counted from the end of the warm-up:
#
#   jq -r -f faults.jq run.json --args "0=no fault" "20=a node is killed"
#
# A new-enemy check asks one node, even a paused one, unless it goes through a proxy. So its failures are counted apart.
def short: if . == null or isinfinite then "failed" elif . >= 100 then round else . * 10 | round / 10 end;
# How many seconds it takes until none of the rest meets a condition.
def lasts(condition): [to_entries[] | select(.value | condition).key + 1] | max // 0;
def failed: map(.failed) | add // 0;

. as $report | .settings.warmup_seconds as $warmup
| [$ARGS.positional[] | capture("(?<at>[0-9]+)=(?<name>.*)") | .at |= tonumber + $warmup] as $events
| range($events | length) as $i | $events[$i] as $event
| def during: .series[$event.at:$events[$i + 1].at];
  ([$report.regions[] | during | map(.p99_ms // infinite)] | transpose | map(max)) as $worst
| ([$report.classes[] | select(.name | test("enemy") | not) | during] | transpose | map({failed: failed})) as $ordinary
| "\($event.name): \($ordinary | failed) checks failed, in \($ordinary | lasts(.failed > 0)) s"
  + " (new-enemy \(($report.checks | during | failed) - ($ordinary | failed)));"
  + " worst region's p99 \($worst[:3] | map(short) | join(", ")), then median \($worst[3:] | sort | .[length / 2 | floor] | short), most \($worst[3:] | max | short) ms;"
  + " writes went on in \($report.write_resumption_ms[$event.at:$events[$i + 1].at] | max | short) ms, \($report.writes | during | failed) failed"
