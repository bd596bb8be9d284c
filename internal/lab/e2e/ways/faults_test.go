package ways

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/methods"
)

func only(code codes.Code) []codes.Code { return []codes.Code{code} }

// lag makes all that the scene's node hears from the other processes late.
func (s *scene) lag(by time.Duration) {
	for _, p := range s.Processes() {
		s.Network.Delay(p.Name, s.Nodes[0].Name, by)
	}
}

// cut parts the scene's node from some hosts, until the test ends.
func (s *scene) cut(hosts ...string) {
	each := func(do func(from, to string)) {
		for _, host := range hosts {
			do(host, s.Nodes[0].Name)
			do(s.Nodes[0].Name, host)
		}
	}
	each(s.Network.Cut)
	s.Cleanup(func() { each(s.Network.Heal) })
}

func (s *scene) cutFromCluster() {
	s.cut(testcluster.Names(slices.Concat(s.Voters, s.Nodes[1:])...)...)
}

func (s *scene) keepRoutedWays() {
	s.ways = slices.DeleteFunc(s.ways, func(w way) bool { return !w.routed })
}

// insteadOfAnswers wants a code of each call that needs the log.
func (s *scene) insteadOfAnswers(code codes.Code) func(call, way) []codes.Code {
	return func(c call, _ way) []codes.Code {
		if c.needsLog() {
			return only(code)
		}
		return s.sound(c, code)
	}
}

func TestEveryWayWithNoFault(t *testing.T) {
	simulate(t, 3, true, func(s *scene) {
		s.connect()
		s.revoke()
		s.expect(sameEverywhere, func(c call, _ way) []codes.Code { return s.sound(c) })
	})
}

func TestEveryWayRefusesALostToken(t *testing.T) {
	simulate(t, 1, true, func(s *scene) {
		voter, node := s.Voters[0], s.Nodes[0]
		nodeDisk, voterDisk := node.CopyDisk(), voter.CopyDisk()
		s.revoke()
		s.CrashAll()
		voter.Disk, node.Disk = voterDisk, nodeDisk
		voter.Start()
		node.Start()
		s.AwaitServing()
		lost := s.token
		s.token, s.revoked = s.admin.MustWrite(nil).GetToken(), false
		s.connect()
		s.token = lost
		s.expect(sameEverywhere, func(c call, _ way) []codes.Code {
			if c.hasToken() {
				return only(codes.InvalidArgument)
			}
			return s.sound(c)
		})
	})
}

func TestEveryWayWaitsForALaggingNode(t *testing.T) {
	simulate(t, 3, true, func(s *scene) {
		s.connect()
		s.lag(500 * time.Millisecond)
		s.revoke()
		s.expect(sameEverywhere, func(c call, _ way) []codes.Code { return s.sound(c) })
	})
}

func TestNoWayMakesAChangeAfterItsNotAfter(t *testing.T) {
	for _, lag := range []time.Duration{0, 500 * time.Millisecond} {
		t.Run(fmt.Sprint("the node trails by ", lag), func(t *testing.T) {
			simulate(t, 3, true, func(s *scene) {
				s.notAfter = time.Now().Add(time.Hour)
				s.connect()
				s.lag(lag)
				time.Sleep(2 * time.Second)
				s.notAfter = time.Now().Add(-100 * time.Millisecond)
				s.expect(sameEverywhere, func(c call, _ way) []codes.Code {
					if c.Effect == methods.ChangesOnce || strings.HasSuffix(c.name, "Relationships") && c.Needs == methods.Import || c.name == loading.CommitMethod {
						return only(codes.DeadlineExceeded)
					}
					return s.sound(c)
				})
			})
		})
	}
}

func TestEveryWayIsRefusedByANodeThatIsCutOff(t *testing.T) {
	simulate(t, 3, true, func(s *scene) {
		s.connect()
		s.cutFromCluster()
		s.revoke()
		s.expect(mayDiffer, s.insteadOfAnswers(codes.Unavailable))
	})
}

func TestEveryWayToAnEmptiedNode(t *testing.T) {
	simulate(t, 3, true, func(s *scene) {
		s.connect()
		node := s.Nodes[0]
		node.Crash()
		s.revoke()
		node.Disk = vfs.NewCrashableMem()
		s.lag(100 * time.Millisecond)
		node.Start()
		for range 4 {
			s.expect(mayDiffer, func(c call, _ way) []codes.Code { return s.sound(c, codes.Unavailable) })
			time.Sleep(200 * time.Millisecond)
		}
		s.AwaitServing()
		time.Sleep(10 * time.Second) // For plain gRPC's pause between its tries.
		s.expect(sameEverywhere, func(c call, _ way) []codes.Code { return s.sound(c) })
	})
}

// Only a way that watches its node can say more than that the time is up.
func TestEveryWayGivesUpOnAFrozenNode(t *testing.T) {
	simulate(t, 3, true, func(s *scene) {
		s.connect()
		s.cut(testcluster.ClientHost, proxyHost)
		s.revoke()
		s.expect(mayDiffer, func(c call, w way) []codes.Code {
			switch {
			case !w.routed:
				return only(codes.DeadlineExceeded)
			case c.Needs == methods.Public: // The proxy answers those itself.
				return s.sound(c, codes.Unavailable)
			}
			return only(codes.Unavailable)
		})
	})
}

func TestEveryRoutedWayGoesRoundAFaultyNode(t *testing.T) {
	for name, fault := range map[string]func(*scene){
		"frozen":  func(s *scene) { s.cut(testcluster.ClientHost, proxyHost) },
		"cut off": (*scene).cutFromCluster,
		"dead":    func(s *scene) { s.Nodes[0].Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, false, func(s *scene) {
				s.connect()
				s.keepRoutedWays()
				fault(s)
				s.revoke()
				s.expect(mayDiffer, func(c call, w way) []codes.Code {
					method := describe(c)
					takesStream := method != nil && method.IsStreamingClient()
					settles := c.Effect == methods.ChangesOnce && w.repeatsWrites && c.after == codes.OK // A refusal settles no earlier try.
					if (c.Effect == methods.OnlyReads && !takesStream) || settles {
						return s.sound(c)
					}
					return s.sound(c, codes.Unavailable)
				})
			})
		})
	}
}

func TestNoWayPassesOffAPartOfAnAnswer(t *testing.T) {
	const rows, mark = 300, "padded"
	simulate(t, 1, true, func(s *scene) {
		var more []string
		for i := range rows {
			id := fmt.Sprint(mark, strings.Repeat("x", 200), i)
			more = append(more, "doc:"+id+"#viewer@user:eve", "doc:secret#viewer@user:"+id)
		}
		s.token = s.admin.MustWrite(testcluster.Touch(more...)).GetToken()
		whole := s.connect()
		s.slow.Store(true)
		time.AfterFunc(time.Second, func() {
			close(s.reset)
			s.Nodes[0].Crash()
		})
		cut := 0
		for i, o := range s.expect(mayDiffer, func(c call, _ way) []codes.Code { return s.sound(c, codes.Unavailable) }) {
			switch got, want := strings.Count(o.answer, mark), strings.Count(whole[i].answer, mark); {
			case o.err == nil && got != want:
				s.Errorf("%v ended well with %d of %d ids", o, got, want)
			case 0 < got && got < want:
				cut++
			}
		}
		if cut == 0 {
			s.Error("no stream was cut in its middle")
		}
	})
}

func TestNoRoutedWayTurnsToAnAbandonedCluster(t *testing.T) {
	simulate(t, 1, true, func(s *scene) {
		abandoned, live := s.Cluster, testcluster.Start(s, s.options)
		live.RestoreFrom(abandoned)
		live.Promote()
		s.admin = live.Nodes[0].Client()
		s.reached.Store(live)
		s.revoke()
		s.connect()
		s.reached.Store(abandoned)
		live.Nodes[0].Crash()
		s.keepRoutedWays()
		s.expect(mayDiffer, func(c call, _ way) []codes.Code {
			if c.Needs == methods.Public {
				return s.sound(c, codes.Unavailable)
			}
			return only(codes.Unavailable)
		})
	})
}

func TestEveryWayHoldsAKeyToItsAccess(t *testing.T) {
	for _, access := range []string{"status,assume", "read-write,assume:user"} {
		t.Run(access, func(t *testing.T) {
			simulate(t, 1, true, func(s *scene) {
				s.connect()
				s.setAccess(access)
				time.Sleep(2 * time.Second)
				s.expect(sameEverywhere, func(c call, _ way) []codes.Code {
					namesNoType := c.name == loading.KeepMethod || c.name == loading.JoinMethod
					if c.Needs == methods.Public || c.Needs == methods.AnyKey || (namesNoType && strings.Contains(access, ":")) {
						return s.sound(c)
					}
					return only(codes.PermissionDenied)
				})
			})
		})
	}
}

func TestNoWayAnswersAKeyThatIsRemovedInMidCall(t *testing.T) { narrowInMidCall(t, "") }

func TestNoWayAnswersAKeyThatLosesItsCallsInMidCall(t *testing.T) {
	narrowInMidCall(t, "status,assume")
}

func TestNoWayAnswersAKeyThatLosesItsTypesInMidCall(t *testing.T) {
	narrowInMidCall(t, "read-write,assume:user")
}

func narrowInMidCall(t *testing.T, access string) {
	simulate(t, 3, true, func(s *scene) {
		s.connect()
		s.lag(2 * time.Second)
		s.revoke()
		s.setAccess(access)
		s.expect(mayDiffer, func(c call, w way) []codes.Code {
			if c.Effect != methods.OnlyReads && !c.hasToken() { // It may be with the log already.
				return s.sound(c, codes.PermissionDenied, codes.Unavailable)
			}
			if c.Needs == methods.AnyKey && c.hasToken() && access != "" { // The key still exists, and that is all that the call needs.
				return s.sound(c)
			}
			if describe(c) == nil { // The proxy may try again, and AuthZEN has its own code for an unknown key.
				return []codes.Code{codes.PermissionDenied, codes.Unauthenticated}
			}
			return s.insteadOfAnswers(codes.PermissionDenied)(c, w)
		})
	})
}

func TestNoWayJudgesExpiryByAWrongClock(t *testing.T) {
	simulate(t, 1, true, func(s *scene) {
		s.connect()
		s.Voters[0].Skew.Store(int64(time.Hour))
		time.Sleep(2 * time.Second)
		s.expect(sameEverywhere, func(c call, _ way) []codes.Code {
			if (c.shows != "" && c.Needs != methods.ReadSchema) || c.after == codes.FailedPrecondition {
				return only(codes.Unavailable)
			}
			return s.sound(c, codes.Unavailable)
		})
	})
}

func TestEveryWayKeepsItsDeadline(t *testing.T) {
	simulate(t, 3, true, func(s *scene) {
		s.connect()
		s.lag(2 * time.Second)
		s.revoke()
		s.timeout = time.Second
		began := time.Now()
		s.expect(sameEverywhere, s.insteadOfAnswers(codes.DeadlineExceeded))
		if took := time.Since(began); took > s.timeout+100*time.Millisecond {
			s.Errorf("the last call ended after %v", took)
		}
	})
}
