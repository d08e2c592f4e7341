# Delays packets on a member's host. Arguments: the name of a firewall table, and a file that holds
# the delay in milliseconds. It makes that table with the chain `held`, whose packets the kernel
# keeps until this program accepts them. Without the file it only tries whether the kernel can.
# Should it die, packets pass with no delay. It needs no module, so Debian's perl-base is enough.
use strict;

my ($table, $delay_file) = @ARGV;
# From linux/netlink.h, and nfnetlink.h, nfnetlink_queue.h and nf_tables.h in linux/netfilter.
my ($request, $acknowledge, $create) = (1, 4, 0x400);
my ($packet, $configure, $accept_through) = (0x300, 0x302, 0x303);
my ($begin, $commit, $new_table, $new_chain, $new_rule) = (16, 17, 0xa00, 0xa03, 0xa06);
my ($inet, $nf_tables) = (1, 10);

# Takes the numbers and the values of attributes.
sub attributes {
  my $all = "";
  while (my ($number, $value) = splice(@_, 0, 2)) {
    $all .= pack("S S a* x!4", 4 + length $value, $number, $value);
  }
  return $all;
}

sub message {
  my ($type, $flags, $family, $resource, @attributes) = @_;
  my $body = pack("C x n", $family, $resource) . attributes(@attributes);
  return pack("L S S x8", 16 + length $body, $type, $request | $flags) . $body;
}

# AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER; and SO_RCVBUFFORCE, for bursts.
sub kernel {
  socket(my $socket, 16, 3, 12) or die "no netlink: $!\n";
  setsockopt($socket, 1, 33, 16 << 20);
  return $socket;
}

sub works {
  my ($socket, $messages) = @_;
  my $answer;
  return syswrite($socket, $messages) && sysread($socket, $answer, 4096) && !unpack("x16 l", $answer);
}

sub number_in {
  open(my $file, "<", $_[0]) or exit;
  return 0 + <$file>;
}

# It binds the first free queue, asks for no contents, and lets packets pass if the queue is full.
my $packets = kernel();
my $queue = 40000;
my @settings = (1, pack("C x3", 1), 2, pack("N C", 0, 1), 3, pack("N", 1 << 16));
push @settings, map { $_, pack("N", 5) } 4, 5;
until (works($packets, message($configure, $acknowledge, 0, $queue, @settings))) {
  ++$queue < 40100 or die "no queue is free\n";
}

# Not every kernel has nft's own `queue`, and nft cannot spell the one of iptables.
my $target = attributes(1, "NFQUEUE\0", 2, pack("N", 3), 3, pack("S3 x2", $queue, 1, 1));
my $rule = attributes(1, attributes(1, "target\0", 2, $target));
works(kernel(),
      message($begin, 0, 0, $nf_tables)
    . message($new_table, $create, $inet, 0, 1, "$table\0")
    . message($new_chain, $create, $inet, 0, 1, "$table\0", 3, "held\0")
    . message($new_rule, $create | $acknowledge, $inet, 0, 1, "$table\0", 2, "held\0", 4, $rule)
    . ($delay_file ? message($commit, 0, 0, $nf_tables) : ""))
  or die "the kernel refused the rule\n";
exit unless $delay_file;

# Each is the time at which a packet came, and its id.
my @held;

sub accept_through {
  syswrite($packets, message($accept_through, 0, 0, $queue, 2, pack("N N", 1, $_[0][1])));
}

$SIG{TERM} = sub {
  accept_through($held[-1]) if @held;
  exit;
};
vec(my $socket_bit, fileno $packets, 1) = 1;
while (1) {
  my $has_come = select(my $ready = $socket_bit, undef, undef, @held ? 0.002 : 1) > 0;
  my $now = number_in("/proc/uptime");
  if ($has_come && sysread($packets, my $message, 4096)) {
    my ($type, $id) = unpack("x4 S x18 N", $message);
    push @held, [$now, $id] if $type == $packet;
  }
  my ($due, $last) = $now - number_in($delay_file) / 1000;
  $last = shift @held while @held && $held[0][0] <= $due + 1e-6;
  accept_through($last) if $last;
}
