# A new import retired unchanged track whose geometry was one point

- **Found by** a model tester. The origin had moved by 5 km.
- **Cause.** Such a track was drawn in true metres from a projected start, and the conversion scaled both.
- **Fix.** The whole line is projected.
- **Test.** `a_track_whose_geometry_is_a_point_stays_if_the_origin_moves` in `crates/layout-import/tests/reimport.rs`.
- **Cost.** None.
