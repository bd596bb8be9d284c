package workload

import "iter"

// Container numbers an object, such as a group, whose one relation of members holds only users and other
// containers' members, with no condition. A workload has containers if its checks reach thousands of objects:
// a verifier can then find those that hold a user by climbing, and need not read all the others.
type Container int32

// Containers returns how many containers there are.
func (w *World) Containers() int { return w.containerCount }

// Container returns the number of the object, if it is a container and the relation holds its members.
func (w *World) Container(o Object, relation string) (Container, bool) {
	k := w.kinds[o.kind()]
	if w.containers[k.typeName] != relation || relation == "" {
		return 0, false
	}
	return Container(k.firstContainer + k.starts[o.division()] + o.index()), true
}

// Memberships yields the loaded tuples that put members in containers, the scenarios' too.
func (w *World) Memberships() iter.Seq[Tuple] {
	return func(yield func(Tuple) bool) {
		for _, k := range w.kinds {
			for n := 0; w.containers[k.typeName] != "" && n < k.total(); n++ {
				for t := range w.Base(k.nth(n), w.containers[k.typeName], nil) {
					if !yield(t) {
						return
					}
				}
			}
		}
	}
}

// Gate reports whether the relation leads only to containers that bear on no check but of their own members.
// If so, it returns the tuple that would lead to a container, which is false if none can.
func (w *World) Gate(resource Object, relation string) (func(Container) (Tuple, bool), bool) {
	for _, l := range w.kinds[resource.kind()].links {
		if l.gated && l.relation == relation {
			return func(c Container) (Tuple, bool) {
				n := int(c) - l.to.firstContainer
				if n < 0 || n >= l.to.total() {
					return Tuple{}, false
				}
				return Tuple{resource, l.to.nth(n), l.form}, true
			}, true
		}
	}
	return nil, false
}
