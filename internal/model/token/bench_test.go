package token

import "testing"

// BenchmarkVerify is what a check pays for its token, in a log that has had a hundred cold starts.
func BenchmarkVerify(b *testing.B) {
	var epochs Epochs
	for i := range EpochID(100) {
		epochs = epochs.Then(Epoch{First: epochs.Last().First + 1000, ID: i + 1})
	}
	for name, at := range map[string]Stamp{"this epoch": epochs.Stamp(1 << 30), "an old epoch": epochs.Stamp(42_042)} {
		b.Run(name, func(b *testing.B) {
			text := unrestored.Encode(ours, at)
			for b.Loop() {
				if got, err := unrestored.AtLeast(ours, text); err != nil || epochs.Stamp(got.Revision) != got {
					b.Fatal(got, err)
				}
			}
		})
	}
}
