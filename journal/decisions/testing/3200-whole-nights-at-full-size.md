# Whole nights at 30 billion rows, in uneven regions

[2100](2100-where-the-time-goes.md) and [2240](2240-full-size-after-the-redesign.md) timed only the job, in four equal regions, and did not check the coreset's cost error. One host cannot hold the
sample indexes, and shares its cores among 800 sites. The questions for separate machines:

1. Where does the time of all five commands of a night go, with uneven regions and cold disks?
2. Do the weight sum, the cost error, the centers' cost, the byte budget and the label counts hold at this size, also on a night that renews its plan and on one with power losses?
3. Why does the outlier site's region end `sample` 10 s after the others?
