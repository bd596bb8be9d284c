# Where a machine's time went between two Unix times, in cores, from the samples that machines.sh keeps:
#
#   awk -v from=1800000000 -v to=1800000360 -f spent.awk */samples.log
#
# "Disk" is idle time with a read or write outstanding. A process that restarted in between has no figure.
function rate(name, i) { return (last[name, i] - first[name, i]) / (last[name, 1] - first[name, 1]) }
function cores(name, i) { return rate(name, i) / 100 }
function report(name) {
	if (last["machine", 1] > first["machine", 1]) {
		printf "%s: computing %.2f, kernel %.2f, disk %.2f, stolen %.2f, idle %.2f", file,
			cores("machine", 3), cores("machine", 4), cores("machine", 5), cores("machine", 6), cores("machine", 7)
		for (name in processes)
			if (last[name, 1] > first[name, 1] && !(name in restarted))
				printf "; the %s computing %.2f, kernel %.2f", name, cores(name, 3), cores(name, 4)
		print ""
	}
	delete first; delete last; delete processes; delete restarted
}

FNR == 1 { report(); file = FILENAME }
$1 >= from && $1 <= to {
	if ($2 ~ /^(node|voter|proxy)$/) processes[$2]
	if ($3 < last[$2, 3]) restarted[$2]
	for (i = 1; i <= NF; i++) {
		if (!(($2, i) in first)) first[$2, i] = $i
		last[$2, i] = $i
	}
}
END { report() }
