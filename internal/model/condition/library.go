package condition

import (
	"fmt"
	"net/netip"
	"reflect"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// library returns what the schema language adds to standard CEL.
func library() []cel.EnvOption {
	anyMap := cel.MapType(cel.StringType, cel.DynType)
	return []cel.EnvOption{
		cel.DefaultUTCTimeZone(true),
		cel.OptionalTypes(),
		cel.EnableMacroCallTracking(),
		cel.Function("in_cidr", cel.MemberOverload("ipaddress_in_cidr",
			[]*cel.Type{addressType, cel.StringType}, cel.BoolType, cel.BinaryBinding(inCIDR))),
		cel.Function("isSubtreeOf", cel.MemberOverload("map_is_subtree_of",
			[]*cel.Type{anyMap, anyMap}, cel.BoolType, cel.BinaryBinding(isSubtree))),
		cel.Function(inOrder, cel.Overload("in_order", []*cel.Type{cel.DynType}, cel.DynType, cel.UnaryBinding(keysInOrder))),
		cel.Function(gathered, cel.Overload("gathered", []*cel.Type{cel.DynType}, cel.DynType,
			cel.UnaryBinding(func(result ref.Val) ref.Val { return result }))),
	}
}

// mappingBits come before an IPv4 address in its IPv6 form.
const mappingBits = 96

func inCIDR(ip, cidr ref.Val) ref.Val {
	network, err := netip.ParsePrefix(string(cidr.(types.String)))
	if err != nil {
		return types.NewErr("%q is not a network in CIDR form", cidr)
	}
	if first := network.Addr(); first.Is4In6() { // An address is unmapped as it is read.
		if network = netip.PrefixFrom(first.Unmap(), network.Bits()-mappingBits); !network.IsValid() {
			return types.NewErr("%q is an IPv4 network in IPv6 form, so its length must be from %d to 128", cidr, mappingBits)
		}
	}
	return types.Bool(network.Contains(ip.(address).Addr))
}

// isSubtree reports whether every path of keys in part leads to an equal value in whole.
func isSubtree(part, whole ref.Val) ref.Val {
	partMap, partIsMap := part.(traits.Mapper)
	wholeMap, wholeIsMap := whole.(traits.Mapper)
	if !partIsMap || !wholeIsMap {
		return types.Bool(part.Equal(whole) == types.True)
	}
	for keys := partMap.Iterator(); keys.HasNext() == types.True; {
		key := keys.Next()
		other, found := wholeMap.Find(key)
		if !found || isSubtree(partMap.Get(key), other) != types.True {
			return types.False
		}
	}
	return types.True
}

var addressType = cel.OpaqueType("ipaddress")

// address is an IP address as a CEL value.
type address struct{ netip.Addr }

func (a address) ConvertToNative(to reflect.Type) (any, error) {
	return nil, fmt.Errorf("an ipaddress cannot become a %v", to)
}

func (a address) ConvertToType(to ref.Type) ref.Val {
	if to == types.TypeType {
		return addressType
	}
	return types.NewErr("an ipaddress cannot become a %v", to)
}

func (a address) Equal(other ref.Val) ref.Val { return types.Bool(other == ref.Val(a)) }
func (a address) Type() ref.Type              { return addressType }
func (a address) Value() any                  { return a.Addr }
