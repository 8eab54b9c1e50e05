//! The map projection of imported layouts.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{LayoutError, Point};

const METRES_PER_DEGREE: f64 = 111_195.0;
const UNITS_PER_DEGREE: f64 = 1e7;

/// A WGS 84 position in degrees.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Deserialize, serde::Serialize)]
#[serde(
    deny_unknown_fields,
    expecting = "an object with longitude and latitude"
)]
pub struct Coordinate {
    /// From -180 to 180.
    pub longitude: f64,
    /// From -90 to 90.
    pub latitude: f64,
}

impl Coordinate {
    /// Refuses a position that is not on the globe. `create_field` names it in the error.
    pub fn new(
        longitude: f64,
        latitude: f64,
        create_field: impl FnOnce() -> String,
    ) -> Result<Self, LayoutError> {
        if longitude.abs() <= 180.0 && latitude.abs() <= 90.0 {
            return Ok(Self {
                longitude,
                latitude,
            });
        }
        let reason = "must be a longitude from -180 to 180 and a latitude from -90 to 90";
        Err(LayoutError::new(
            create_field(),
            [longitude, latitude],
            reason,
        ))
    }

    /// The distance in the projection around this position.
    pub fn compute_distance_m(self, other: Self) -> f64 {
        let offset = other.project(self);
        offset.x_m.hypot(offset.y_m)
    }

    /// The inverse of [`Self::project`]: the coordinate at `position` around this origin.
    pub fn locate_position(self, position: Point) -> Self {
        self.add_offset(position, self.latitude)
    }

    /// Returns the origin around which this coordinate is projected to `position`.
    pub(crate) fn locate_origin(self, position: Point) -> Self {
        let (x_m, y_m) = (-position.x_m, -position.y_m);
        self.add_offset(Point { x_m, y_m }, self.latitude + y_m / METRES_PER_DEGREE)
    }

    fn add_offset(self, offset: Point, origin_latitude: f64) -> Self {
        let longitude_offset = offset.x_m / METRES_PER_DEGREE / origin_latitude.to_radians().cos();
        Self {
            longitude: (self.longitude + longitude_offset + 180.0).rem_euclid(360.0) - 180.0,
            latitude: self.latitude + offset.y_m / METRES_PER_DEGREE,
        }
    }

    /// Projects onto a plane that is true to scale at the latitude of `origin`.
    pub fn project(self, origin: Self) -> Point {
        let longitude_offset =
            (self.longitude - origin.longitude + 180.0).rem_euclid(360.0) - 180.0;
        Point {
            x_m: longitude_offset * METRES_PER_DEGREE * origin.latitude.to_radians().cos(),
            y_m: (self.latitude - origin.latitude) * METRES_PER_DEGREE,
        }
    }
}

/// The coordinate of position (0, 0): its longitude and latitude, in units of about 1 cm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin([i32; 2]);

impl Origin {
    pub(crate) fn new(coordinate: Coordinate) -> Result<Self, LayoutError> {
        let Coordinate {
            longitude,
            latitude,
        } = coordinate;
        Coordinate::new(longitude, latitude, || "origin".into())?;
        Ok(Self(
            [longitude, latitude].map(|it| (it * UNITS_PER_DEGREE).round() as i32),
        ))
    }

    /// Converts it to degrees.
    pub fn to_coordinate(self) -> Coordinate {
        let [longitude, latitude] = self.0.map(|it| f64::from(it) / UNITS_PER_DEGREE);
        Coordinate {
            longitude,
            latitude,
        }
    }
}
