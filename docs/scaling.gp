# Draws scaling.svg: run `gnuplot scaling.gp` in this directory. performance.md has the method.
$runs << END
# workers p50_ms p99_ms cores heap_mib rss_mib snapshot_s restart_s
1000 5.8 11.0 2.3 56 518 0.05 2.1
8000 4.2 13.3 5.8 235 1043 0.44 3.9
20000 4.6 220 9.6 521 1587 1.42 6.9
50000 57.7 1518 16.9 955 2556 3.67 22.7
END
set terminal svg size 860,560 font "sans-serif,12" background "white"
set output "scaling.svg"
set multiplot layout 2,2
set style data linespoints
set grid
set key top left
set xlabel "Workers"
set xrange [0:52000]
set title "Start latency, ms"
set logscale y
plot $runs using 1:2 title "p50", "" using 1:3 title "p99"
unset logscale y
set yrange [0:*]
set title "Cores, all servers"
plot $runs using 1:4 notitle
set title "Memory of the largest server, MiB"
plot $runs using 1:5 title "Live heap", "" using 1:6 title "Peak RSS"
set title "Duration, s"
plot $runs using 1:7 title "Snapshot", "" using 1:8 title "Restart until serving"
unset multiplot
