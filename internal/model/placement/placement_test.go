package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
)

func must(p *Placement, err error) *Placement {
	if err != nil {
		panic(err)
	}
	return p
}

func nodes(prefix string, n int) []Member {
	members := make([]Member, n)
	for i := range members {
		members[i] = Member{Name: fmt.Sprintf("%s-%d", prefix, i), Region: "east"}
	}
	return members
}

func firstCell(p *Placement) *Cell { return p.Regions()[0].Cells[0] }

func TestLoadsDifferByAtMostOneSlot(t *testing.T) {
	for _, width := range []int{1, 2, 3, 7, 16, 33, 256, 257, MaxCellWidth} {
		p := must(New(nodes("n", width)))
		var all ident.SlotSet
		for _, m := range p.Members() {
			slots := p.Slots(m.Name)
			if n := slots.Len(); n != ident.Slots/width && n != ident.Slots/width+1 {
				t.Errorf("width %d: %s has %d slots", width, m.Name, n)
			}
			all = all.Union(slots)
		}
		if all != ident.AllSlots() {
			t.Errorf("width %d: %d slots have an owner", width, all.Len())
		}
	}
}

func TestAJoinMovesFewSlots(t *testing.T) {
	const trials = 20
	for _, width := range []int{2, 4, 16, 32} {
		moved := 0
		for trial := range trials {
			p := must(New(nodes(fmt.Sprint(trial), width)))
			cell := firstCell(must(p.Join(Member{Name: fmt.Sprint("new", trial), Region: "east"})))
			for slot := range ident.Slot(ident.Slots) {
				if cell.Current().Owner(slot) != cell.Target().Owner(slot) {
					moved++
				}
			}
		}
		ratio := float64(moved) / trials / (ident.Slots / float64(width+1))
		t.Logf("width %d: %.2f times the least possible", width, ratio)
		if ratio > 2 {
			t.Errorf("width %d: moved %.2f times the least possible", width, ratio)
		}
	}
}

// Nodes of different versions must agree on the tables, so they may change only with byte(format.Level1).
func TestTablesAreFixedByTheFormat(t *testing.T) {
	table := firstCell(must(New(nodes("n", 5)))).Current()
	var owners []string
	for slot := ident.Slot(0); slot < ident.Slots; slot += 455 {
		owners = append(owners, table.Owner(slot).Name)
	}
	if got, want := strings.Join(owners, " "), "n-1 n-1 n-0 n-1 n-2 n-4 n-3 n-0 n-3 n-3"; got != want {
		t.Errorf("owners are %q, want %q", got, want)
	}
}

func TestOnlySettleChangesTheCurrentTable(t *testing.T) {
	owners := func(table *Table) (names [ident.Slots]string) {
		for slot := range names {
			names[slot] = table.Owner(ident.Slot(slot)).Name
		}
		return names
	}
	rng := rand.New(rand.NewPCG(1, 2))
	p, pool := must(New(nodes("n", 3))), nodes("n", 8)
	for step := range 500 {
		node, want := pool[rng.IntN(len(pool))], firstCell(p).Current()
		var next *Placement
		switch op := rng.IntN(4); {
		case op == 0:
			next, _ = p.Leave(node.Name)
		case op == 1:
			next = must(p.Fail(node.Name))
		case op == 2 && len(firstCell(p).Target().Members()) > 0:
			next, want = must(p.Settle(firstCell(p))), firstCell(p).Target()
		default:
			next = must(p.Join(node))
		}
		if next != nil {
			if p = next; owners(firstCell(p).Current()) != owners(want) {
				t.Fatalf("step %d changed the current table", step)
			}
		}
	}
}

func TestAMachineStaysInOneCell(t *testing.T) {
	members := nodes("n", 12)
	for i := range members {
		members[i].Machine = fmt.Sprint("m", i%4)
	}
	AssignCells(members, 2)
	p := must(New(members))
	p = must(p.Join(Member{Name: "a", Region: "east", Machine: "m1", Cell: AnyCell}))
	p = must(p.Join(Member{Name: "b", Region: "east", Machine: "m9", Cell: AnyCell}))
	cellOf := map[string]int{}
	for _, m := range p.Members() {
		if cell, seen := cellOf[m.Machine]; seen && cell != m.Cell {
			t.Errorf("machine %s is in two cells", m.Machine)
		}
		cellOf[m.Machine] = m.Cell
	}
	for _, cell := range p.Region("east").Cells {
		if len(cell.Members) != 7 {
			t.Errorf("cell %d has %d members, want 7", cell.Number, len(cell.Members))
		}
	}
	if _, err := p.Join(Member{Name: "c", Region: "east", Machine: "m1", Cell: 1 - cellOf["m1"]}); err == nil {
		t.Error("a machine was allowed into a second cell")
	}
	if _, err := p.Join(Member{Name: "n-0", Region: "east", Machine: "m1", Addr: "moved"}); err == nil {
		t.Error("a node was allowed to move to a machine of another cell")
	}
}

func TestRefusals(t *testing.T) {
	p := must(New(nodes("n", 2)))
	for want, edit := range map[string]func() (*Placement, error){
		"no node left":      func() (*Placement, error) { return p.Leave("n-0", "n-1") },
		"no node named":     func() (*Placement, error) { return p.Leave("n-7") },
		"another name":      func() (*Placement, error) { return p.Join(Member{Name: "n-0", Region: "west"}) },
		"at least one node": func() (*Placement, error) { return p.RemoveRegion("east") },
		"two nodes":         func() (*Placement, error) { return New(append(nodes("n", 1), nodes("n", 1)...)) },
		"use more cells":    func() (*Placement, error) { return New(nodes("n", MaxCellWidth+1)) },
		"upgrade":           func() (*Placement, error) { return Decode([]byte{byte(format.Newest + 1)}) },
	} {
		if _, err := edit(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	seed, err := must(must(New(nodes("n", 3))).Leave("n-1")).Encode()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add([]byte{byte(format.Level1), 0x81, 0xf6})
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := Decode(data)
		if err != nil {
			return
		}
		p.Slots(p.Members()[0].Name)
		encoded, err := p.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if again := must(Decode(encoded)); !reflect.DeepEqual(again.Members(), p.Members()) {
			t.Errorf("members changed from %v to %v", p.Members(), again.Members())
		}
	})
}

func TestANodeIsAReplicaUnlessItsRegionHasAWideCell(t *testing.T) {
	for _, c := range []struct{ nodes, cells, asked, want int }{
		{1, 1, OwnCell, 1}, {2, 2, OwnCell, 2}, {5, 5, OwnCell, 5}, {4, 1, OwnCell, 1}, {3, 2, OwnCell, 1}, {2, 2, AnyCell, 0},
	} {
		members, node := nodes("n", c.nodes), Member{Name: "new", Region: "east", Cell: c.asked}
		AssignCells(members, c.cells)
		if got := must(must(New(members)).Join(node)).Member("new").Cell; got != c.want || CellFor(node, members) != c.want {
			t.Errorf("%+v: the node joined cell %d, and would found cell %d", c, got, CellFor(node, members))
		}
	}
}
