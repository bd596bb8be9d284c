package change

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The first byte of every encoded record and proposal is version, or keyedVersion for a proposal with a key.
// Earlier releases send a placement with gatedVersion, which is read as version is.
// A record with an Author has authoredVersion, and a proposal with an Author, a Ticket or an OldKey has fullVersion.
// One that sends Expiries has expiringVersion. A record with Terms, which has no Author, has termsVersion.
// A proposal with OnlyDeadline has deadlineVersion before its other version.
// One with a Lease has leaseVersion, that lease and Renews before either.
// A Genesis with a slot key has slotKeyVersion and that key before its other version.
// Any other record that has a Latest has doubtedVersion and that time there.
const (
	version         = 1
	keyedVersion    = 2
	gatedVersion    = 3
	fullVersion     = 4
	expiringVersion = 5
	deadlineVersion = 6
	leaseVersion    = 7
	authoredVersion = 2
	termsVersion    = 3
	slotKeyVersion  = 4
	doubtedVersion  = 5
)

// MaxProposalBytes is the size of the largest encoded proposal that the log takes.
const MaxProposalBytes = 48 << 20

// lengthBytes is the size of the length that precedes each record, so that a run can be cut without decoding it.
const lengthBytes = 4

// AppendRecord appends a record. Encoded records may be concatenated.
func AppendRecord(b []byte, r *Record) []byte {
	start := len(b)
	b = append(b, 0, 0, 0, 0)
	if r.Kind == Genesis && r.Cluster.HasSlotKey() {
		b = append(append(b, slotKeyVersion), r.Cluster.SlotKey[:]...)
	} else if r.Latest != 0 {
		b = appendTime(append(b, doubtedVersion), r.Latest)
	}
	switch {
	case len(r.Terms) > 0:
		b = token.AppendTerms(append(b, termsVersion), r.Terms)
	case r.Author != "":
		b = appendAuthor(append(b, authoredVersion), &r.Body)
	default:
		b = append(b, version)
	}
	b = binary.AppendUvarint(b, uint64(r.Revision))
	b = binary.BigEndian.AppendUint64(b, uint64(r.Time))
	b = appendBody(b, &r.Body)
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-lengthBytes))
	return b
}

// SkipRecords returns what follows the first n records of b, which must have come from AppendRecord.
func SkipRecords(b []byte, n int) []byte {
	for range n {
		b = b[lengthBytes+binary.BigEndian.Uint32(b):]
	}
	return b
}

// DecodeRecords reads a run of records. Their strings share one copy of b, so whoever keeps one for long
// should clone it.
func DecodeRecords(b []byte) ([]Record, error) {
	return decodeAll(b, decoder{Decoder: tuple.NewDecoder(string(b))})
}

// DecodePacked is DecodeRecords in next to no memory. A write's updates are left in Packed, which is a part of b. So b must never change.
func DecodePacked(b []byte) ([]Record, error) {
	d := inPlace(b, nil)
	d.leavesPacked = true
	return decodeAll(b, d)
}

func decodeAll(b []byte, d decoder) ([]Record, error) {
	count := 0
	for rest := b; len(rest) > 0; rest = SkipRecords(rest, 1) {
		if len(rest) <= lengthBytes || uint64(binary.BigEndian.Uint32(rest)) > uint64(len(rest)-lengthBytes) {
			return nil, fmt.Errorf("decode a record: %w", tuple.ErrCorrupt)
		}
		count++
	}
	records := make([]Record, count)
	for i := range records {
		if err := d.record(&records[i]); err != nil {
			return nil, err
		}
	}
	return records, d.Finish()
}

// A step of a RecordDecoder has up to StepRecords, and ends with the one that takes it to stepUpdates.
// A step with up to ReusedUpdates soon needs no new memory. That allows for the largest write that a client can send.
const (
	StepRecords   = 128
	stepUpdates   = 256
	ReusedUpdates = 2048
)

// RecordDecoder reads a run of records a few at a time, into its own memory. The zero value is ready.
type RecordDecoder struct {
	records [StepRecords]Record
	updates []tuple.Update
	authors interned
}

// Next returns the first few records of b, and the rest of it. The records and their lists of updates last until the
// next call. The names in their updates and filters are parts of b, and all their other strings are their own.
func (into *RecordDecoder) Next(b []byte) (_ []Record, rest []byte, _ error) {
	d, count, updates := inPlace(b, into.updates), 0, 0
	for d.copiesPayloads = true; d.Len() > 0 && count < StepRecords && updates < stepUpdates; count++ {
		r := &into.records[count]
		*r = Record{}
		if err := d.record(r); err != nil {
			return nil, nil, err
		}
		r.Author, r.Text = into.authors.of(r.Author), strings.Clone(r.Text)
		updates += len(r.Updates)
	}
	if updates > len(into.updates) && updates <= ReusedUpdates {
		into.updates = make([]tuple.Update, min(2*updates, ReusedUpdates))
	}
	return into.records[:count], b[len(b)-d.Len():], nil
}

// interned copies each of a few strings once.
type interned struct {
	last string
	all  map[string]string
}

func (in *interned) of(s string) string {
	const most = 1024
	if s != in.last {
		own, found := in.all[s]
		if !found {
			if in.all == nil || len(in.all) == most {
				in.all = map[string]string{}
			}
			own = strings.Clone(s)
			in.all[own] = own
		}
		in.last = own
	}
	return in.last
}

// record fills in a record that is zero.
func (d *decoder) record(r *Record) error {
	var length [lengthBytes]byte
	copy(length[:], d.Fixed(lengthBytes))
	end := d.Len() - int(binary.BigEndian.Uint32(length[:]))
	v, err := d.version(doubtedVersion)
	var slotKey string
	switch v {
	case slotKeyVersion:
		slotKey = d.Fixed(uint64(len(ident.Cluster{}.SlotKey)))
		v, err = d.version(termsVersion)
	case doubtedVersion:
		r.Latest = tuple.Time(d.Uint64())
		v, err = d.version(termsVersion)
	}
	if err != nil {
		return err
	}
	switch v {
	case termsVersion:
		r.Terms = token.ReadTerms(&d.Decoder)
	case authoredVersion:
		d.author(&r.Body)
	}
	r.Revision, r.Time = tuple.Revision(d.Uvarint()), tuple.Time(d.Uint64())
	if err = d.body(&r.Body); err == nil && d.Len() != end {
		err = tuple.ErrCorrupt
	}
	if err != nil {
		return fmt.Errorf("decode revision %d: %w", r.Revision, err)
	}
	r.Packed, d.packed = d.packed, ""
	if r.Kind == Genesis {
		copy(r.Cluster.SlotKey[:], slotKey)
	}
	return nil
}

// SizeBytes returns about what the proposal takes once it is encoded, and seldom less.
func (p *Proposal) SizeBytes() int {
	const fixedBytes, framingBytes, filterBytes = 128, 24, 128
	size := fixedBytes + len(p.Author) + len(p.Metadata) + len(p.Text) + len(p.Data) + 8*(len(p.Creates)+len(p.Expiries)) + filterBytes*(len(p.Reads)+len(p.Absent)+len(p.Cleared))
	for i := range p.Updates {
		u := &p.Updates[i]
		size += framingBytes + u.SizeBytes() + len(u.Caveat) + len(u.Context)
	}
	for i := range p.Present {
		size += framingBytes + p.Present[i].SizeBytes()
	}
	return size
}

// AppendProposal appends a proposal.
func AppendProposal(b []byte, p *Proposal) []byte {
	b, _ = AppendProposalWithID(b, p)
	return b
}

// AppendProposalWithID also returns the id's place in the result, so that it can be chosen later.
func AppendProposalWithID(b []byte, p *Proposal) (_ []byte, idAt int) {
	b = slices.Grow(b, p.SizeBytes())
	if p.Lease != (Lease{}) {
		b = append(appendLease(b, p.Lease), p.Renews[:]...)
	}
	if p.OnlyDeadline {
		b = append(b, deadlineVersion)
	}
	switch {
	case p.Keyed() && len(p.Expiries) > 0:
		b = appendFull(appendList(append(b, expiringVersion), p.Expiries, appendTime), p)
	case p.Author != "" || p.Ticket != 0 || p.OldKey != IdempotencyKey{}:
		b = appendFull(append(b, fullVersion), p)
	case p.Keyed():
		b = append(append(append(b, keyedVersion), p.Key[:]...), p.Digest[:]...)
		b = binary.AppendUvarint(b, uint64(p.Result))
	default:
		b = append(b, version)
	}
	idAt, b = len(b), append(b, p.ID[:]...)
	b = binary.AppendUvarint(b, uint64(p.ReadAt))
	b = appendList(b, p.Reads, tuple.AppendFilter)
	b = appendList(b, p.Absent, appendAbsent)
	b = appendList(b, p.Present, tuple.AppendKey)
	b = binary.AppendUvarint(b, uint64(p.Until))
	b = appendList(b, p.Creates, binary.BigEndian.AppendUint64)
	return appendBody(b, &p.Body), idAt
}

// appendFull appends the fields that follow fullVersion.
func appendFull(b []byte, p *Proposal) []byte {
	b = binary.AppendUvarint(appendAuthor(b, &p.Body), p.Ticket)
	if b = appendOptionalKey(appendOptionalKey(b, p.OldKey), p.Key); p.Keyed() {
		b = binary.AppendUvarint(append(b, p.Digest[:]...), uint64(p.Result))
	}
	return b
}

func appendTime(b []byte, t tuple.Time) []byte { return binary.BigEndian.AppendUint64(b, uint64(t)) }

// ordinaryUpdates is how many a ProposalDecoder has room for. A longer list gets memory of its own.
const ordinaryUpdates = 64

// Clone returns a copy that shares nothing with a ProposalDecoder.
func (p *Proposal) Clone() *Proposal {
	clone := *p
	if len(p.Updates) <= ordinaryUpdates {
		clone.Updates = slices.Clone(p.Updates)
	}
	return &clone
}

// ProposalDecoder reads proposals into its own memory, so that an ordinary one allocates nothing. The zero value is ready.
type ProposalDecoder struct {
	proposal Proposal
	updates  [ordinaryUpdates]tuple.Update
}

// Decode reads a proposal that fills b. Its strings are parts of b, which must never change. The rest of it lasts
// until the next call, unless it is cloned.
func (into *ProposalDecoder) Decode(b []byte) (*Proposal, error) {
	p, d := &into.proposal, inPlace(b, into.updates[:])
	*p = Proposal{}
	v, err := d.version(leaseVersion)
	if v == leaseVersion {
		p.Lease = Lease{From: tuple.Revision(d.Uint64()), Until: tuple.Time(d.Uint64())}
		copy(p.Renews[:], d.Fixed(uint64(len(p.Renews))))
		v, err = d.version(deadlineVersion)
	}
	if p.OnlyDeadline = v == deadlineVersion; p.OnlyDeadline {
		v, err = d.version(expiringVersion)
	}
	if err != nil {
		return p, err
	}
	switch v {
	case expiringVersion:
		p.Expiries = readList(d.Count(), func() tuple.Time { return tuple.Time(d.Uint64()) })
		fallthrough
	case fullVersion:
		d.author(&p.Body)
		p.Ticket = d.Uvarint()
		copy(p.OldKey[:], d.Text())
		copy(p.Key[:], d.Text())
	case keyedVersion:
		if copy(p.Key[:], d.Fixed(uint64(len(p.Key)))); !p.Keyed() {
			return p, fmt.Errorf("decode a proposal's key: %w", tuple.ErrCorrupt)
		}
	}
	if p.Keyed() {
		copy(p.Digest[:], d.Fixed(uint64(len(p.Digest))))
		p.Result = uint32(d.Uvarint())
	}
	copy(p.ID[:], d.Fixed(uint64(len(p.ID))))
	p.ReadAt = tuple.Revision(d.Uvarint())
	p.Reads = readList(d.Count(), d.Filter)
	p.Absent = readList(d.Count(), d.absent)
	p.Present = readList(d.Count(), d.Key)
	p.Until = tuple.Time(d.Uvarint())
	p.Creates = readList(d.Count(), d.Uint64)
	if err := d.body(&p.Body); err != nil {
		return p, fmt.Errorf("decode a proposal: %w", err)
	}
	return p, d.Finish()
}

// The byte that follows an Author.
const (
	noFilter byte = iota
	deletionFilter
	clearedFilters
	roundFilter
)

func appendAuthor(b []byte, body *Body) []byte {
	switch b = tuple.AppendString(b, body.Author); {
	case body.Filter != nil && body.RoundLimit != 0:
		return tuple.AppendFilter(binary.AppendUvarint(append(b, roundFilter), uint64(body.RoundLimit)), *body.Filter)
	case body.Filter != nil:
		return tuple.AppendFilter(append(b, deletionFilter), *body.Filter)
	case len(body.Cleared) > 0:
		return appendList(append(b, clearedFilters), body.Cleared, tuple.AppendFilter)
	}
	return append(b, noFilter)
}

func appendOptionalKey(b []byte, key IdempotencyKey) []byte {
	if key == (IdempotencyKey{}) {
		return append(b, 0)
	}
	return tuple.AppendString(b, key[:])
}

func appendList[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(items)))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}

func readList[T any](count int, read func() T) []T {
	if count == 0 {
		return nil
	}
	items := make([]T, count)
	for i := range items {
		items[i] = read()
	}
	return items
}

// The byte that follows the filter of an Absent.
const (
	anyVariant byte = iota
	lastingVariant
	expiringVariant
)

func appendAbsent(b []byte, a Absent) []byte {
	b = tuple.AppendFilter(b, a.Filter)
	switch {
	case a.Variant == nil:
		return append(b, anyVariant)
	case a.Variant.Expiring:
		b = append(b, expiringVariant)
	default:
		b = append(b, lastingVariant)
	}
	return tuple.AppendString(b, a.Variant.Caveat)
}

func appendBody(b []byte, body *Body) []byte {
	b = append(b, byte(body.Kind))
	switch body.Kind {
	case Genesis:
		b = append(append(append(b, body.Cluster.Name[:]...), body.Cluster.HashKey[:]...), body.Cluster.TokenKey[:]...)
	case Write:
		b = tuple.AppendString(appendList(b, body.Updates, tuple.AppendUpdate), body.Metadata)
	case Schema:
		b = tuple.AppendString(b, body.Text)
	case Placement, Import:
		b = tuple.AppendString(b, body.Data)
	}
	return b
}

type decoder struct {
	tuple.Decoder
	// spare is room for updates, shared so that small records do not allocate one by one.
	spare []tuple.Update
	// If leavesPacked is set, updates are only checked, and packed holds those of the last body.
	leavesPacked bool
	packed       string
	// copiesPayloads gives each caveat and context memory of its own.
	copiesPayloads bool
}

// inPlace returns a decoder whose strings are parts of b, and whose first updates go in the given room.
func inPlace(b []byte, room []tuple.Update) decoder {
	return decoder{Decoder: tuple.NewDecoder(unsafe.String(unsafe.SliceData(b), len(b))), spare: room}
}

func (d *decoder) version(newest byte) (byte, error) {
	v := d.Byte()
	if (v < version || v > newest) && d.Err() == nil {
		return v, fmt.Errorf("the log's format is version %d, but this program reads only up to version %d: upgrade it", v, newest)
	}
	return v, d.Err()
}

func (d *decoder) author(body *Body) {
	switch body.Author = d.Text(); d.Byte() {
	case noFilter:
	case clearedFilters:
		body.Cleared = readList(d.Count(), d.Filter)
	case roundFilter:
		body.RoundLimit = uint32(d.Uvarint())
		fallthrough
	default:
		body.Filter = new(d.Filter())
	}
}

func (d *decoder) absent() Absent {
	a := Absent{Filter: d.Filter()}
	if variant := d.Byte(); variant != anyVariant {
		a.Variant = &Variant{Caveat: d.Text(), Expiring: variant == expiringVariant}
	}
	return a
}

func (d *decoder) body(body *Body) error {
	switch body.Kind = Kind(d.Byte()); body.Kind {
	case Genesis:
		body.Cluster = new(ident.Cluster)
		for _, field := range [][]byte{body.Cluster.Name[:], body.Cluster.HashKey[:], body.Cluster.TokenKey[:]} {
			copy(field, d.Fixed(uint64(len(field))))
		}
	case Tick:
	case Write:
		body.Updates, body.Metadata = d.updates(), d.bytes()
	case Schema:
		body.Text = d.Text()
	case Placement, Import:
		body.Data = d.bytes()
	default:
		return fmt.Errorf("%w: unknown kind %d", tuple.ErrCorrupt, body.Kind)
	}
	return d.Err()
}

func (d *decoder) updates() []tuple.Update {
	const typicalUpdateBytes, maxSpare = 64, 1024
	count := d.Count()
	if count == 0 {
		return nil
	}
	if d.leavesPacked {
		start := d.Decoder
		for range count {
			d.Update()
		}
		d.packed = start.Fixed(uint64(start.Len() - d.Len()))
		return nil
	}
	if count > len(d.spare) {
		d.spare = make([]tuple.Update, max(count, min(d.Len()/typicalUpdateBytes, maxSpare)))
	}
	updates := d.spare[:count:count]
	d.spare = d.spare[count:]
	for i := range updates {
		u := &updates[i]
		if d.UpdateInto(u); d.copiesPayloads && u.Caveat != "" {
			u.Payload = u.ClonePayload()
		}
	}
	return updates
}

func (d *decoder) bytes() []byte {
	if s := d.Text(); s != "" {
		return []byte(s)
	}
	return nil
}
