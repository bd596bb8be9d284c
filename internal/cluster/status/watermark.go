package status

import "fmt"

// describeWatermarks names the voters whose restart could make the log wait. Nothing has failed, so that is no problem.
func describeWatermarks(r *Report) (sentences []string) {
	var byReason groups
	for _, v := range r.voters() {
		if v.NoWatermark != "" {
			byReason.add(v.NoWatermark, v.Name)
		}
	}
	for _, g := range byReason {
		sentences = append(sentences, fmt.Sprintf("%s: No watermark, because %s. "+
			"If it restarts while another voter is down, the log may wait for that voter.", list(g.names), g.reason))
	}
	return sentences
}
