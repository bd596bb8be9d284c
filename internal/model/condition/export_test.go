package condition

var LoadZone = loadZone
